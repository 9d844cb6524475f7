from wakemap.lab.chaos.groups import clique, is_connected, sides

ORDER = [5, 0, 9, 3, 7, 1, 8, 2, 6, 4]


def in_line(a, b):
    return 0 < abs(a - b) <= 2


def test_on_direct_links_craft_are_dealt_in_turn():
    assert sides(ORDER, 3, lambda *_: True) == [ORDER[0::3], ORDER[1::3], ORDER[2::3]]
    assert sides(ORDER, 2, lambda *_: True, bridge=[5]) == [ORDER[1::2], ORDER[2::2]]
    assert clique(ORDER, 3, lambda *_: True) == ORDER[:3]


def test_on_radios_each_group_is_connected():
    for bridge in ([], [5]):
        dealt = sides(ORDER, 2, in_line, bridge)
        assert sorted([*bridge, *dealt[0], *dealt[1]]) == sorted(ORDER)
        assert all(side and is_connected([*bridge, *side], in_line) for side in dealt)
    assert clique(ORDER, 3, in_line) == [5, 3, 4]
    assert not is_connected([0, 1, 4, 5], in_line)
