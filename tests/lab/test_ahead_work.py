"""What `score --ahead` asks of a map. In a real harbour that is half of its time."""

from open_bugs import known, require

from wakemap import model
from wakemap.area import Area
from wakemap.lab.accuracy import ahead
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.worlds.estuary import Estuary


@known("each step sums density over all the water, point by point")
def test_it_asks_about_no_more_points_than_the_file_has_rows():
    rows, ask, points = Estuary(0).reports(1), from_map(model.Fuser().fuse({})), []

    def counted(xy):
        points.append(len(xy))
        return ask(xy)

    trial = ahead.Trial.of(rows, Area())
    steps = list(trial.scores(iter([counted] * 2 * len(trial.files))))
    require(len(steps) == len(trial.files) and sum(points) < 10 * len(rows))
    assert sum(points) <= len(rows)
