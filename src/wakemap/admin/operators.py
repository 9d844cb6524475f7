"""Gives operators keys of their own, which follow from their names and end one by one."""

import re

from wakemap.admin.fleet_file import Secrets
from wakemap.credentials import operators_hash
from wakemap.errors import WakemapError

_NAME = re.compile(r"[a-z0-9][a-z0-9._-]{0,39}")


def add(held: Secrets, name: str) -> None:
    if not _NAME.fullmatch(name):
        raise WakemapError(
            f"{name!r} is no name for an operator; use up to 40 small letters, digits and . _ -"
        )
    if operators_hash(name) in held.dropped_keys:
        raise WakemapError(f"the key of {name} was revoked for good; choose another name")
    held.operators |= {name}


def revoke(held: Secrets, name: str) -> None:
    if name not in held.operators:
        raise WakemapError(
            f"this folder has made no key for {name!r}. If another copy of it did, first repeat"
            " that --add-operator here"
        )
    held.dropped_keys |= {operators_hash(name)}
    held.changed()
