"""The links between craft: sockets, handshakes and ciphers."""
