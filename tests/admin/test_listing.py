from wakemap.admin.authority import Authority
from wakemap.area import Area
from wakemap.fleet import RUNNING_FILE, Running


def test_edited_ports_stay_until_their_craft_moves(tmp_path):
    Authority.create(tmp_path, 3, Area(), ["Boat-a", "::1", "boat-c"])
    listing = tmp_path / RUNNING_FILE
    listing.write_text(listing.read_text().replace(":7400", ":8400"))
    with Authority.editing(tmp_path) as authority:
        authority.add(None, "boat-d")
        authority.move(2, "boat-e")
        authority.save()
    assert [craft.api.removeprefix("https://") for craft in Running.load(tmp_path).craft] == [
        "Boat-a:8400",
        "[::1]:8400",
        "boat-e:7400",
        "boat-d:7400",
    ]
