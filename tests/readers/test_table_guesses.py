"""What a table's names and first rows may settle, and what they may not."""

import pandas as pd
import pytest
from readers.sentences import T
from readers.traffic import as_file, as_pipe, lines_of, sailing

from wakemap.readers import Skipped, SourceError


@pytest.mark.parametrize(
    ("ids", "told", "by_ais"),
    [
        ([1, 2], None, []),
        ([367000001, 367000002], None, [367000001, 367000002]),
        ([367000001, 2], True, [2, 367000001]),
        ([367000001, 4_000_000_000], None, []),
        ([1, 2], True, [1, 2]),
        ([367000001, 2], False, []),
    ],
)
def test_only_an_mmsi_or_the_option_makes_a_row_ais(tmp_path, ids, told, by_ais):
    frame = sailing([90, 90], for_s=20).assign(track=ids * 4)
    for r in (
        as_file(tmp_path, frame, ais=told).reports,
        as_pipe(lines_of(frame), None, 3, ais=told),
    ):
        assert sorted(set(r.track[r.ais])) == by_ais and len(r) == 8


def test_a_table_with_only_some_mmsis_is_refused(tmp_path):
    frame = pd.concat([sailing(), sailing(first_id=367000001)]).sort_values("time")
    for read in lambda: as_file(tmp_path, frame), lambda: as_pipe(lines_of(frame), at_once=12):
        with pytest.raises(SourceError, match=r"MMSI in 50% .*--no-ais .*--ais"):
            read()
    assert len(as_file(tmp_path, frame, is_counted=False).reports) == len(frame)


def test_ais_with_stations_and_a_few_wrong_mmsis_is_not(tmp_path):
    ships, station = sailing([90] * 12, first_id=367000001), sailing(knots=0, first_id=3669001)
    frame = pd.concat([ships, station, sailing([90], first_id=1193046)])
    assert len(as_file(tmp_path, frame).reports) == len(frame)


def test_a_radars_360_is_north_and_its_negative_courses_are_not_taken_for_ais(tmp_path):
    assert as_file(tmp_path, sailing([360])).reports.vy == pytest.approx([5.144] * 60, abs=1e-3)
    with pytest.raises(SourceError, match="--negative-course"):
        as_file(tmp_path, frame := sailing([90, 90, -90]))
    assert set(as_pipe(lines_of(frame), skipped := Skipped(), 9).track) == {1, 2}
    assert "--negative-course" in str(skipped.notes)


def test_longitudes_go_on_past_180(tmp_path):
    reading = as_file(tmp_path, frame := sailing(lon=179.995))
    assert reading.reports.east % 360 == pytest.approx(frame.lon)


def test_ids_that_have_lost_digits_are_refused_and_exact_ones_are_not(tmp_path):
    frame = sailing(first_id=316_000_000).rename(columns={"track": "mmsi"})
    with pytest.raises(SourceError, match=r"lost digits.*3.16E\+08"):
        as_file(tmp_path, frame.assign(mmsi=frame.mmsi.map("{:.2E}".format)))
    shortest = frame.mmsi.astype(str).replace("316000000", "3.16e+08")
    assert set(as_file(tmp_path, frame.assign(mmsi=shortest)).reports.track) == set(frame.mmsi)


def test_minus_one_is_no_vessel(tmp_path):
    assert as_file(tmp_path, sailing(first_id=-1)).skipped.counts == {"vessel not identified": 60}


@pytest.mark.parametrize(
    ("name", "more"),
    [
        ("Time (UTC-07:00)", {}),
        ("time_local", {}),
        ("time", {"utc_offset": -7}),
        ("time", {"Time zone": "America/Vancouver"}),
    ],
)
def test_a_zone_that_the_times_lack_is_not_ignored(tmp_path, name, more):
    def read(form, **more):
        frame = sailing().assign(**more)
        frame[name] = pd.to_datetime(frame.pop("time") - 7 * 3600, unit="s").dt.strftime(form)
        return as_file(tmp_path, frame, columns={"t": name}).reports.t[0]

    with pytest.raises(SourceError, match="time zone"):
        read("%F %T", **more)
    assert read("%F %T-07:00", **more) == T
    assert not more or read("%F %T", **dict.fromkeys(more, "+00:00")) == T - 7 * 3600


@pytest.mark.parametrize(("start", "per_s"), [(0, 1000), (40_000.5, 1), (50_400, 1), (100, 1)])
def test_times_from_midnight_or_a_recordings_start_are_refused(tmp_path, start, per_s):
    frame = sailing()
    frame["timestamp"] = start + (frame.pop("time") - T) * per_s
    with pytest.raises(SourceError, match="--time-format"):
        as_file(tmp_path, frame)


def test_a_live_tables_repeats_count_once():
    header, *rows = lines_of(sailing(for_s=60))
    polled = [row for end in range(6, 73, 6) for row in rows[max(end - 24, 0) : end]]
    assert len(as_pipe([header, *polled], at_once=5)) == len(rows)


@pytest.mark.parametrize("none", ["", "0", "NaN", "no fix for 3 s"])
def test_a_first_row_without_a_time_settles_nothing(none):
    header, *rows = lines_of(sailing(for_s=20).eval("time = 1000 * time"))
    assert as_pipe([header, f"{none},9,120,0,10,90", *rows]).t.tolist() == [
        T + s for s in range(0, 20, 5) for _ in range(6)
    ]


def test_a_live_table_that_begins_on_the_twelfth_of_december_does_not_show_its_order():
    with pytest.raises(SourceError, match="day first or month first"):
        as_pipe(lines_of(sailing(for_s=5).assign(time="12/12/2024 23:59:00")))


def test_a_live_table_without_a_header_is_refused():
    with pytest.raises(SourceError, match="no header"):
        as_pipe(lines_of(sailing(for_s=20))[1:])
