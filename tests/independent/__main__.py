import argparse
import asyncio
import sys
from pathlib import Path
from random import Random

from wakemap.cli import use_one_blas_thread
from wakemap.lab.network import PrivateNetwork


def parse():
    parser = argparse.ArgumentParser("independent")
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("check").add_argument("out", type=Path)
    option = commands.add_parser("run").add_argument
    option("scenario", help="a method of `scenarios.Run`, from `tour` on")
    option("out", type=Path, help="a new folder for the fleet and its record")
    option("--craft", type=int, default=24)
    option("--seed", type=int, default=1, help="of the faults")
    option("--rounds", type=int, default=2)
    option("--seconds", type=float, default=80, help="of faults in each round")
    option("--calm-s", type=float, default=30, help="the least that each calm lasts")
    option("--radio", action="store_true", help="of 5 km range")
    option("--loss", type=float, default=0.1, help="on radios")
    option("--ais", type=int, default=3, help="how many craft have a live feed of the same vessels")
    option("--world", help="one of the lab's, such as fields12, in place of straight lanes")
    option("--world-seed", type=int, default=1)
    option("--age-h", type=float, default=0, help="with --world")
    option("--bodies", type=Path, help="a pickle of `ageing.age` for that world and age")
    option("--old-python", type=Path, help="the fleet is made and started by this one's release")
    option("--no-check", action="store_true", help="only record")
    return parser.parse_args()


async def run(plan, bed, record):
    import aiohttp

    from independent.clients import Clients, SharedAis
    from independent.scenarios import Run

    connector, patience = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(
        connector=connector, timeout=patience, read_bufsize=1 << 20
    ) as http:
        clients = Clients(bed, record, http, Random(plan.seed))
        ais = SharedAis(clients, clients.random.sample(sorted(bed.all), plan.ais))
        try:
            await (steps := Run(plan, bed, clients, ais)).boot()
            await getattr(steps, plan.scenario)()
        finally:
            await ais.close()
            await clients.close()


def main():
    plan = parse()
    use_one_blas_thread()
    from independent.bed import make_bed
    from independent.checker import check
    from independent.record import Record, load

    path = plan.out / "record.jsonl.gz"
    if plan.command == "run":
        network = PrivateNetwork.enter() or sys.exit("This needs `ip`, `nft` and a namespace.")
        plan.out.mkdir(parents=True)
        record = Record(path)
        try:
            with make_bed(plan, network, record) as bed:
                asyncio.run(run(plan, bed, record))
        finally:
            record.close()
        if plan.no_check:
            return 0
    verdict = check(load(path))
    print(verdict)
    return bool(verdict.broken)


if __name__ == "__main__":
    sys.exit(main())
