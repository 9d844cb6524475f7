"""Which craft a client knows to be retired. No I/O.

The fleet's authority names them, and their hosts, in its certificate. That counts only if the
authority signed it, so a retired craft can hide news but make up none.

A craft may serve another authority's certificate, which names only a host. It is then known by the
fleet's certificate that it shows besides. At a host that a retired craft had, it must show one.

Without `ca.pem`, a client takes the authority from the craft. A thief may make one up. So the word
of one counts only against craft that it has certified, or whose own authority has no more craft.
"""

from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from ipaddress import ip_address

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm

from wakemap.credentials import AUTHORITY_TITLE, RETIRED_HOST

_MALFORMED = ValueError, UnsupportedAlgorithm, x509.ExtensionNotFound, x509.DuplicateExtension


def is_a_fleet(name: x509.Name) -> bool:
    return name.rfc4514_string().startswith(f"CN={AUTHORITY_TITLE}")


def retired_in(limits: x509.NameConstraints) -> list[x509.DirectoryName]:
    """Each is excluded by its subject, or by the DNS name or mailbox that is the same."""
    excluded = limits.excluded_subtrees or []
    names = [n.value for n in excluded if isinstance(n, x509.DNSName) and n.value[:1] != "."]
    names += [n.value.partition("@")[0] for n in excluded if isinstance(n, x509.RFC822Name)]
    subjects = [x509.Name([x509.NameAttribute(x509.OID_COMMON_NAME, name)]) for name in names]
    subjects += [name.value for name in excluded if isinstance(name, x509.DirectoryName)]
    return [*map(x509.DirectoryName, subjects)]


def _plain(host: object) -> str:
    try:
        return str(ip_address(str(host)))
    except ValueError:
        return str(host).lower().removesuffix(".")


def _hosts(certificate: x509.Certificate) -> set[str]:
    with suppress(*_MALFORMED):
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        return {_plain(n.value) for n in names if isinstance(n, x509.DNSName | x509.IPAddress)}
    return set()


def _key_id(authority: x509.Certificate) -> bytes:
    return x509.SubjectKeyIdentifier.from_public_key(authority.public_key()).digest


def _issuer_id(certificate: x509.Certificate | None) -> bytes | None:
    with suppress(*_MALFORMED):
        if certificate:
            issuer = certificate.extensions.get_extension_for_class(x509.AuthorityKeyIdentifier)
            return issuer.value.key_identifier
    return None


@dataclass
class _Fleet:
    authority: x509.Certificate
    names: set[x509.Name] = field(default_factory=set)
    hosts: set[str] = field(default_factory=set)
    """These two are of the retired craft."""

    def has_signed(self, certificate: x509.Certificate) -> bool:
        with suppress(*_MALFORMED, TypeError, InvalidSignature):
            certificate.verify_directly_issued_by(self.authority)
            return True
        return False

    def learn(self, newer: x509.Certificate) -> None:
        with suppress(*_MALFORMED):
            limits = newer.extensions.get_extension_for_class(x509.NameConstraints).value
            self.names.update(name.value for name in retired_in(limits))
            uris = newer.extensions.get_extension_for_class(x509.IssuerAlternativeName).value
            self.hosts.update(_plain(str(u.value).removeprefix(RETIRED_HOST)) for u in uris)


class Retirements:
    def __init__(self, trusted: Iterable[x509.Certificate]) -> None:
        self._fleets: dict[bytes, _Fleet] = {}
        self._is_given = False
        self.trust(trusted)
        self._issuers: dict[object, bytes | None] = {}
        """By a craft's address, the authority that it claims."""

    def trust(self, authorities: Iterable[x509.Certificate]) -> None:
        for its in (its for its in authorities if is_a_fleet(its.subject)):
            self._fleets.setdefault(_key_id(its), _Fleet(its))
            self._is_given = True

    @property
    def known(self) -> object:
        """Changes with all that a verdict depends on. False while nobody is retired."""
        sizes = [(len(its.names), len(its.hosts)) for its in self._fleets.values() if its.names]
        return sizes and (sizes, [*self._issuers.values()])

    def learn(
        self, pem: bytes, address: object = None, own: x509.Certificate | None = None
    ) -> None:
        """From a file, or from the craft at that address, which shows its `own` certificate."""
        served = []
        with suppress(ValueError):
            served = x509.load_pem_x509_certificates(pem)
        if address and not self._is_given:
            self._issuers[address] = _issuer_id(served[0] if served else own)
            with suppress(*_MALFORMED, IndexError):
                if (offered := _Fleet(served[0])).has_signed(served[0]):
                    self._fleets.setdefault(_key_id(served[0]), offered)
            claimed = {*self._issuers.values()}
            self._fleets = {key: its for key, its in self._fleets.items() if key in claimed}
        for fleet in self._fleets.values():
            for newer in filter(fleet.has_signed, served):
                fleet.learn(newer)

    def refuse(self, host: object, served: x509.Certificate, own: x509.Certificate | None) -> bool:
        hosts, craft = (
            _hosts(served) | {_plain(host)},
            Counter(filter(None, self._issuers.values())),
        )
        for key, fleet in self._fleets.items():
            is_its_craft = own and fleet.has_signed(own)
            if own and is_its_craft and own.subject in fleet.names:
                return True
            belongs = own is served or (own and is_its_craft and _hosts(own) & hosts)
            if fleet.hosts & hosts and not belongs and craft[key] >= craft[_issuer_id(own) or b""]:
                return True
        return False
