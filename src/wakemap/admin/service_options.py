"""The words in a service's `WAKEMAP_OPTIONS`."""

from collections.abc import Iterable
from contextlib import suppress
from ipaddress import ip_address
from urllib.parse import urlsplit

_OWN_ADDRESSES = "--api", "--peer", "--advertise"
Options = dict[str, list[str]]
"""By an option's name, all its words."""


def by_name(words: Iterable[str]) -> Options:
    found, name = Options(), ""
    for word in words:
        name = word.partition("=")[0] if word.startswith("--") else name
        found.setdefault(name, []).append(word)
    return found


def words_of(options: Options) -> list[str]:
    return [word for words in options.values() for word in words]


def own_hosts(options: Options, feeders_api: str) -> dict[str, str]:
    """By setting, the hosts that it takes for this machine's, unless every machine has them."""
    urls = {n: "//" + options[n][-1].rpartition("=")[2] for n in _OWN_ADDRESSES if n in options}
    found = {}
    for name, url in (urls | {"WAKEMAP_API": feeders_api}).items():
        with suppress(ValueError):
            if (host := urlsplit(url).hostname) and host != "localhost":
                found[name] = host
                if ip_address(host).is_unspecified or ip_address(host).is_loopback:
                    del found[name]
    return found
