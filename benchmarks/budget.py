"""The price of the budget of detail: one fleet's learning, published under several budgets."""

from random import Random

import click

from wakemap import model
from wakemap.lab.accuracy.answers import from_map
from wakemap.lab.accuracy.offline import stream_id
from wakemap.lab.accuracy.scoring import score_map
from wakemap.lab.accuracy.trial import START_T
from wakemap.lab.air import area_for
from wakemap.lab.worlds import make_world
from wakemap.node.writing.budget import Budget

TIMES_S = 120, 180, 300, 600, 900


@click.command()
@click.argument("kind")
@click.argument("seed", type=int)
@click.option("--craft", default=48)
@click.option("--bytes-s", "rates", default=(1e6, 1.5), multiple=True, help="For each craft.")
def main(kind: str, seed: int, craft: int, rates: tuple[float, ...]) -> None:
    world, random = make_world(kind, seed, area_for(craft), craft), Random(seed)
    learners = [model.Learner() for _ in range(craft)]
    budgets = {rate: [Budget(rate, 0, random) for _ in learners] for rate in rates}
    replicas: dict[float, dict[str, bytes]] = {rate: {} for rate in rates}
    sent_bytes = dict.fromkeys(rates, 0)
    for now_s, scans in enumerate(world.traffic(range(craft), START_T, range(TIMES_S[-1])), 1):
        for index, batch, _ in scans:
            fine, stream = learners[index].fold(batch), stream_id(index)
            for rate, bodies in replicas.items():
                old = bodies.get(stream, b"")
                bodies[stream] = budgets[rate][index].publish(old, fine, now_s)
                sent_bytes[rate] += len(model.diff(old, bodies[stream]))
        for rate, bodies in replicas.items() if now_s in TIMES_S else ():
            fused = model.Fuser().fuse(bodies)
            score = score_map(world, now_s, from_map(fused), from_map(fused.during("all")))
            click.echo(
                f"{kind} {seed} at {now_s:3} s, budget {rate:5g}:"
                f" {sent_bytes[rate] / craft / now_s:4.1f} B/s so far, {score.listed} listed,"
                f" {score.matched} of {score.true_patterns} right, RMSE {score.rmse_m_s:.3f},"
                f" {score.unanswered:.0%} unanswered, regions cover {score.coverage:.2f}"
            )


if __name__ == "__main__":
    main()
