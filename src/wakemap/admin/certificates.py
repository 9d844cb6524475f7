"""X.509 certificates for the craft's HTTPS API, signed by the fleet's own authority.

The authority has several certificates for one key. Any may end up in a browser or a system's store,
which would trust it for every website, so none vouches for more than the hosts that the fleet has.
Wakemap's own clients take only the key from them, and so reach hosts that are added later. All
exclude retired craft by name.

A verifier need not enforce the limits of what it trusts (RFC 5280, 6.2), and Java does not. So Java
gets no authority at all, but the certificate of each craft that serves.
"""

import hmac
import ipaddress
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from hashlib import sha256
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import pkcs12
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from wakemap.credentials import AUTHORITY_TITLE, RETIRED_HOST
from wakemap.errors import WakemapError

# Clocks may be unset, and a craft is trusted until it is retired.
_VALID = datetime(1970, 1, 1, tzinfo=UTC), datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
_SERVERS = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH])
_SIGNS_CRAFT = (
    x509.BasicConstraints(ca=True, path_length=0),
    x509.KeyUsage(False, False, False, False, False, True, True, False, False),
)
_EVERY_ADDRESS = [x509.IPAddress(ipaddress.ip_network(net)) for net in ("0.0.0.0/0", "::/0")]
Retired = Mapping[str, bool]
"""By name: whether every certificate that the craft ever had names its mailbox."""


def new_key() -> str:
    return _pem(ec.generate_private_key(ec.SECP256R1()))


def _derived_key(authority_key: str, purpose: str) -> str:
    secret = hmac.digest(authority_key.encode(), purpose.encode(), "sha512")
    curve = ec.SECP256R1()
    return _pem(ec.derive_private_key(1 + int.from_bytes(secret) % (curve.group_order - 1), curve))


def _pem(key: ec.EllipticCurvePrivateKey) -> str:
    form = serialization.PrivateFormat.PKCS8
    return key.private_bytes(
        serialization.Encoding.PEM, form, serialization.NoEncryption()
    ).decode()


def for_programs(
    fleet: str, key: str, retired: Retired, hosts: Sequence[str], retired_hosts: Sequence[str] = ()
) -> bytes:
    """Go, and so Prometheus, knows no constraint on subjects, and refuses one that is critical."""
    other = [_limits(retired, hosts), *_listing(retired_hosts)]
    return _issue(fleet, key, _title(fleet), key, _SIGNS_CRAFT, other)


def for_browsers(fleet: str, key: str, retired: Retired, hosts: Sequence[str]) -> bytes:
    critical = [*_SIGNS_CRAFT, _limits(retired, hosts)]
    return _issue(fleet, key, _title(fleet), key, critical, [_SERVERS])


def of_retired(fleet: str, key: str, retired: Sequence[str], hosts: Sequence[str] = ()) -> bytes:
    """Only names them and their hosts. It goes into every roster, and vouches for no host."""
    limits = _limits(dict.fromkeys(retired, False), ["invalid"], by_subject=True)
    return _issue(fleet, key, _title(fleet), key, _SIGNS_CRAFT, [limits, *_listing(hosts)])


def _listing(retired_hosts: Sequence[str]) -> list[x509.ExtensionType]:
    """For wakemap's clients, since no limit of this authority binds another's certificates."""
    uris = [x509.UniformResourceIdentifier(RETIRED_HOST + host) for host in retired_hosts]
    return [x509.IssuerAlternativeName(uris)] if uris else []


def for_java(
    craft: Mapping[str, Path], before: Path, others: bytes, seen: Mapping[str, bytes]
) -> bytes:
    """A trust store with each craft's certificate: from its file, or else from `before`.

    It also has those that craft were `seen` to hold, which a restored folder may not have made.
    """
    known = {}
    with suppress(OSError, ValueError):
        stored = pkcs12.load_pkcs12(before.read_bytes(), None).additional_certs
        known = {each.certificate.subject: each.certificate for each in stored}
    for name, pem in craft.items():
        with suppress(OSError, ValueError):
            known[_name(name)] = x509.load_pem_x509_certificate(pem.read_bytes())
    trusted = {name: known[_name(name)] for name in craft if _name(name) in known}
    for name in sorted(seen.keys() & craft):
        if (held := x509.load_der_x509_certificate(seen[name])) != trusted.get(name):
            trusted[f"{name} as seen"] = held
    for number, other in enumerate(x509.load_pem_x509_certificates(others) if others else ()):
        trusted[f"other authority {number}"] = other
    entries = [pkcs12.PKCS12Certificate(each, name.encode()) for name, each in trusted.items()]
    if not entries:  # An empty store cannot be written, and an empty file trusts nobody too.
        return b""
    return pkcs12.serialize_java_truststore(entries, serialization.NoEncryption())


def free_names(retired: Iterable[str], hosts: Sequence[str]) -> list[str]:
    return [name for name in retired if not any(is_within(host, name) for host in hosts)]


def is_within(host: str, domain: str) -> bool:
    return f".{host}".lower().removesuffix(".").endswith(f".{domain}".lower())


def _limits(
    retired: Retired, hosts: Sequence[str], by_subject: bool = False
) -> x509.NameConstraints:
    """A retired craft's name is excluded as a DNS name, which its certificate has too. One that
    is now a host's is excluded as a mailbox. Only a craft without one is excluded as a subject,
    since GnuTLS then refuses every craft."""
    refused = [] if by_subject else free_names(retired, hosts)
    subjects = [
        _mailbox(name) if has_mailbox else x509.DirectoryName(_name(name))
        for name, has_mailbox in retired.items()
        if name not in refused
    ]
    named = [_alternative(host) for host in sorted({host.lower() for host in hosts})]
    domains = [name.value for name in named if isinstance(name, x509.DNSName)]
    networks = [ipaddress.ip_network(n.value) for n in named if isinstance(n, x509.IPAddress)]
    # A permitted name takes in its subdomains, and a boat may share its name with a domain.
    parents = {d.split(".", depth)[-1] for d in domains for depth in range(1, d.count(".") + 1)}
    below = [f".{domain}" for domain in domains if domain not in parents]
    excluded = [*map(x509.DNSName, (*below, *refused)), *subjects]
    return x509.NameConstraints(
        [*map(x509.DNSName, domains), *map(x509.IPAddress, networks)],
        [*excluded, *([] if networks else _EVERY_ADDRESS)] or None,
    )


def for_craft(fleet: str, authority_key: str, name: str, host: str | None) -> bytes:
    """A private key, followed by its certificate for the craft's name and host.

    Every copy of the fleet's folder makes the same."""
    key = _derived_key(authority_key, f"craft {name} at {host}")
    hosts = map(_alternative, filter(None, (name, host)))
    names = x509.SubjectAlternativeName([*hosts, _mailbox(name)])
    return key.encode() + _issue(fleet, authority_key, name, key, [], [names, _SERVERS])


def is_of_craft(fleet: str, key: str, name: str, der: bytes) -> bool:
    try:
        shown = x509.load_der_x509_certificate(der)
        shown.verify_directly_issued_by(x509.load_pem_x509_certificate(of_retired(fleet, key, ())))
    except (ValueError, TypeError, InvalidSignature):
        return False
    return shown.subject == _name(name)


def of_others(fleet: str, pem: Path) -> bytes:
    """The other authorities in that file, as for craft that serve certificates of their own."""
    try:
        found = x509.load_pem_x509_certificates(pem.read_bytes())
    except ValueError as error:
        raise WakemapError(
            f"{pem} is not PEM certificates; delete it, and it is made anew"
        ) from error
    others = (each for each in dict.fromkeys(found) if each.subject != _name(_title(fleet)))
    return b"".join(each.public_bytes(serialization.Encoding.PEM) for each in others)


def _title(fleet: str) -> str:
    return AUTHORITY_TITLE + fleet


def _name(common: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common)])


def _mailbox(name: str) -> x509.GeneralName:
    """Names a craft in a form that no host can share."""
    return x509.RFC822Name(f"{name}@craft.invalid")


def _alternative(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.removesuffix("."))  # As clients compare it.


def _load(key: str) -> ec.EllipticCurvePrivateKey:
    loaded = serialization.load_pem_private_key(key.encode(), None)
    if not isinstance(loaded, ec.EllipticCurvePrivateKey):
        raise ValueError("not an elliptic-curve key")
    return loaded


def _issue(
    fleet: str,
    authority_key: str,
    subject: str,
    subject_key: str,
    critical: Sequence[x509.ExtensionType],
    other: Sequence[x509.ExtensionType],
) -> bytes:
    """The same content gives the same bytes."""
    signer, public = _load(authority_key), _load(subject_key).public_key()
    extensions = [
        *critical,
        *other,
        x509.SubjectKeyIdentifier.from_public_key(public),
        x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()),
    ]
    serial = int.from_bytes(sha256(b"".join(e.public_bytes() for e in extensions)).digest()[:16])
    builder = x509.CertificateBuilder(_name(_title(fleet)), _name(subject), public, serial, *_VALID)
    for extension in extensions:
        builder = builder.add_extension(extension, critical=extension in critical)
    signed = builder.sign(signer, hashes.SHA256(), ecdsa_deterministic=True)
    return signed.public_bytes(serialization.Encoding.PEM)
