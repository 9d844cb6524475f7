"""A file is refused if too much of it is skipped, but not for what ordinary AIS skips."""

import pandas as pd
import pytest
from readers.sentences import T, framed, tagged, vdm
from readers.traffic import as_file, sailing

from wakemap.area import Area
from wakemap.readers import SourceError, read_file

FRAME = sailing([90] * 4, for_s=500, first_id=367_000_001)


def spoiled(column, value, rows):
    return FRAME.assign(**{column: FRAME[column].astype(object).mask(FRAME.index < rows, value)})


@pytest.mark.parametrize(
    ("column", "value", "most", "cause"),
    [
        ("time", "soon", 40, "damaged"),
        ("time", -5, 40, "damaged"),
        ("lat", "#REF!", 40, "damaged"),
        ("time", "", 200, "lack"),
        ("lat", 91, 200, "lack"),
        ("sog", 102.3, 200, "lack"),
        ("cog", 360, 200, "lack"),
    ],
)
def test_a_table_is_refused_above_a_share_of_bad_rows(tmp_path, column, value, most, cause):
    assert len(as_file(tmp_path, spoiled(column, value, most)).reports) == 400 - most
    with pytest.raises(SourceError, match=f"{most + 1} of its 400 rows.* {cause}"):
        as_file(tmp_path, spoiled(column, value, most + 1))


@pytest.mark.parametrize(
    "others",
    [
        {"sog": 0.1, "cog": 360},
        {"sog": 0, "cog": None},
        {"lon": lambda it: it.lon + 9},
        {"track": -1},
    ],
    ids=["moored", "moored, with empty cells", "far away", "on no track"],
)
def test_rows_that_cost_the_map_nothing_may_be_nearly_all(tmp_path, others):
    many = sailing([90] * 80, for_s=500, first_id=368_000_001).assign(**others)
    pd.concat([FRAME, many]).to_csv(tmp_path / "a.csv", index=False)
    assert len(read_file(tmp_path / "a.csv", Area(120, 0)).reports) == 400


def log(tmp_path, lines_at):
    lines = (line for k in range(100) for line in lines_at(k, vdm(mmsi=367_000_001 + k)))
    (tmp_path / "log").write_text("".join(tagged(line, T) + "\n" for line in lines))
    return read_file(tmp_path / "log")


def test_a_log_is_refused_above_a_share_of_damaged_reports(tmp_path):
    def damaged(count):
        return lambda k, line: [line[:-9] if k < count else line, framed("IIMTW,9,C")]

    assert len(log(tmp_path, damaged(10)).reports) == 90
    with pytest.raises(SourceError, match="11 of its 100 rows are damaged"):
        log(tmp_path, damaged(11))


def test_a_logs_other_lines_and_moored_vessels_are_no_damage(tmp_path):
    others = ["the logger is well", "$IIMTW,9,C", *[vdm(speed=0, course=360)] * 3]
    assert len(log(tmp_path, lambda _, line: [line, *others]).reports) == 100
