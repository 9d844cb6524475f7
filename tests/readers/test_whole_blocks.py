"""What goes through numpy a block at a time comes out as it does line by line."""

import csv
from itertools import product

import numpy as np
import pyais
import pytest
from readers.sentences import T, framed, tagged, vdm

from wakemap.area import MARGIN_M, Area
from wakemap.readers import Reports, Skipped, _cells, _header, _positions, _rows, read_file

ONE, OTHER = 367_000_001, 367_000_002
ARMOUR = [chr(code) for code in (*range(48, 88), *range(96, 120))]


@pytest.mark.parametrize("mark", ",;\t| ")
def test_a_table_has_the_cells_that_the_csv_module_finds(mark):
    header = _header.find([mark.join(["time", "lon", "lat", "sog", "cog", "name"])], {})
    cells = "1", "", " 2", "3 ", '"4"', f'"5{mark}6"', '"a""b"', ' "7"', '"8"9', 'c"d', "é#\t", "\0"
    cells += ("9" * 50,)
    lines = [mark.join([a, "1", b, "1", c, d]) for a, b, c, d in product(cells, repeat=4)]
    [chunk] = _rows.chunks([(2, lines)], header, header.index, Skipped())
    rows = enumerate(csv.reader(lines, delimiter=mark, skipinitialspace=True), 2)
    assert [*zip(chunk.lines.tolist(), *chunk.cells.values(), strict=True)] == [
        (line, *row[:5]) for line, row in rows if len(row) == 6
    ]


@pytest.mark.parametrize("thousands", ["", ",", "."])
def test_an_array_of_cells_gives_the_numbers_that_each_gives_alone(thousands):
    signs = "", "1", "-", ".", "e", "_", ",", " ", "\0 ", "\x1c", "nan", "(1)", "0x", "e999", "٣"
    for cell in map("".join, product(signs, repeat=3)):
        column = _cells.Column(np.array([cell.encode()]))
        np.testing.assert_equal(*(_cells.numbers(its, thousands) for its in (column, [cell])))


def test_a_line_within_a_quoted_cell_is_no_row():
    header = _header.find(["time,lon,lat,sog,cog,name,more,last"], {})
    lines = ['1,2,3,4,5,"a', "b", 'c",,', "6,7,8,9,10,d,,"]
    [chunk] = _rows.chunks([(2, lines)], header, header.index, Skipped())
    assert (chunk.lines.tolist(), [*chunk.cells["t"]]) == ([2, 5], ["1", "6"])


def test_a_blocks_reports_are_what_pyais_decodes():
    tails = np.random.default_rng(188_510).choice(ARMOUR, (1000, 27))
    bodies = [f"AIVDM,1,1,,A,{kind}{''.join(tail)},0" for kind in "123B" for tail in tails]
    lines = [framed(body, "!") for body in bodies]
    assert _positions.among(lines) == {
        (line[1:-3], line[-2:]): (m.mmsi, m.lon, m.lat, m.speed, m.course, m.second)
        for line, m in zip(lines, map(pyais.decode, lines), strict=True)
    }
    assert not _positions.among([line.replace(",A,", ",B,") for line in lines])


def log(folder, *reports):
    lines = (tagged(vdm(kind, mmsi=mmsi, speed=0), T + s) for s, kind, mmsi in reports)
    (path := folder / "a").write_text("\n".join(lines))
    return path


def test_a_gap_in_the_tags_costs_no_second_reading(tmp_path):
    path, shares = log(tmp_path, (0, "AIVDM", ONE), (900, "AIVDM", ONE)), []
    assert read_file(path, on_progress=shares.append).reports.t.tolist() == [T, T + 900]
    assert shares == [1.0]


def test_the_crafts_own_report_from_before_a_gap_is_left_out(tmp_path):
    path = log(tmp_path, (0, "AIVDM", ONE), (900, "AIVDM", OTHER), (901, "AIVDO", ONE))
    assert read_file(path).reports.track.tolist() == [OTHER]


@pytest.mark.parametrize("centre", [(-74, 40), (179.9, -17), (15, 79), (0, 89.5)])
def test_rows_are_too_far_just_where_their_projection_says(centre):
    area, rng = Area(*centre), np.random.default_rng(188_511)
    lon, lat = area.to_lonlat(*rng.normal(0, 200_000, (2, 20_000)))
    rows = Reports(T + np.arange(len(lon)), lon, lat, 0 * lon, 0 * lon, None)
    near = area.distance_m(*area.to_xy(lon, lat)) <= MARGIN_M
    assert rows.acceptable(area, Skipped()).t.tolist() == rows.t[near].tolist()
