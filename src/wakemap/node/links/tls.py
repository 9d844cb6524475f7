"""One TLS 1.3 handshake between two craft, in memory. It yields the peer and a shared secret.

Each side shows the smallest X.509 certificate that holds its bundle's credentials: the serial
number is its id, the key is its own, and the signature is the authority's over those two. TLS
proves that the peer holds that key. No date is checked, since clocks need not agree.
"""

from contextlib import suppress
from datetime import datetime

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ec import SECP256R1
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding
from OpenSSL import SSL

from wakemap.credentials import SIGNATURE_BYTES, Bundle
from wakemap.node.links.ciphers import SECRET_BYTES

_LONGEST_FLIGHT = 2048


def context(bundle: Bundle) -> SSL.Context:
    key, date = Ed25519PrivateKey.from_private_bytes(bundle.private_key), datetime(2000, 1, 1)
    issuer = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "w")])
    draft = x509.CertificateBuilder(
        issuer, x509.Name([]), key.public_key(), bundle.craft + 1, date, date
    )
    unsigned = draft.sign(key, None).public_bytes(Encoding.DER)[:-SIGNATURE_BYTES]
    tls = SSL.Context(SSL.TLS_METHOD)
    tls.use_certificate(
        x509.load_der_x509_certificate(unsigned + bundle.certificate[:SIGNATURE_BYTES])
    )
    tls.use_privatekey(key)
    tls.set_verify(
        SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT, lambda *_: True
    )  # See `step`.
    tls.set_min_proto_version(SSL.TLS1_3_VERSION)
    tls.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256")
    tls.set_tmp_ecdh(SECP256R1())  # The default, ML-KEM, would triple the handshake's size.
    tls.set_options(SSL.OP_NO_TICKET)
    tls.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    return tls


class Handshake:
    def __init__(self, bundle: Bundle, tls: SSL.Context, client: bool) -> None:
        self._bundle, self._connection = bundle, SSL.Connection(tls)
        (self._connection.set_connect_state if client else self._connection.set_accept_state)()
        self.outcome: tuple[int, bytes] | None = None
        """The peer and the secret, once the peer has proved to be that craft."""

    def step(self, flight: bytes) -> bytes:
        """Our flight in answer to the peer's. Raises ValueError if that must not be accepted."""
        connection = self._connection
        try:
            with suppress(SSL.WantReadError):
                if flight:
                    connection.bio_write(flight)
                connection.do_handshake()
                secret = connection.export_keying_material(b"EXPERIMENTAL wakemap", SECRET_BYTES)
                self.outcome = self._peer(), secret
            with suppress(SSL.WantReadError):
                return connection.bio_read(_LONGEST_FLIGHT)
        except SSL.Error as error:
            raise ValueError(f"its TLS handshake failed: {error}") from None
        return b""

    def _peer(self) -> int:
        shown = self._connection.get_peer_certificate(as_cryptography=True)
        if (
            shown is None
            or not isinstance(key := shown.public_key(), Ed25519PublicKey)
            or len(shown.signature) != SIGNATURE_BYTES
        ):
            raise ValueError("it shows no craft's certificate")
        claim = (shown.serial_number - 1 & 0xFFFF).to_bytes(2) + key.public_bytes_raw()
        return self._bundle.open_certificate(shown.signature + claim)[0]
