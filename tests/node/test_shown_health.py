"""When a card's figures change."""

from wakemap.node.health import REVIEW_EVERY_S, Shown
from wakemap.replication import Health

SOUND = Health(0, 0, None)


def changes(on_air, bad_s):
    """With their times, of a craft that loses half and is behind from its tenth second on."""
    shown, found = Shown(on_air), []
    for now in range(0, 300, int(REVIEW_EVERY_S)):
        is_bad = 10 <= now < 10 + bad_s
        if health := shown.review(now, 0.5 * is_bad, 9 * is_bad, None):
            found.append((now, health))
    return found


def test_a_catch_up_changes_no_card_on_a_radio():
    assert changes(on_air=True, bad_s=35) == [(0, SOUND)]


def test_trouble_that_lasts_is_shown_on_a_radio_and_so_is_its_end():
    assert changes(on_air=True, bad_s=100) == [(0, SOUND), (50, Health(5, 8, None)), (150, SOUND)]


def test_direct_links_show_it_at_once():
    assert changes(on_air=False, bad_s=5) == [(0, SOUND), (10, Health(5, 8, None)), (15, SOUND)]
