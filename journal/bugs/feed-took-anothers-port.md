# `feed` took another program's port

An independent model that reviewed the code found it. A ground station got 0 of 50 heartbeats once `feed` had started, and a plotter's serial port was left at another baud rate. Beside `cat`, `feed` got no rows, and called the port silent.

**Cause.** UDP was bound with `SO_REUSEADDR`, under which the last to bind gets all unicast. Only programs that lock a serial port were noticed.

**Fix.** Only broadcast and multicast addresses are bound as shared. That first refused `udp://:10110` beside a plotter, which 0.7.0 allowed. Such a feed now binds each broadcast address, and says that it reads nothing else. A feed that starts first still holds the port alone, unless it names the broadcast address. A serial port is refused if `/proc` shows another reader, but for the maker of a virtual port, which holds it open without reading. An unseen reader is named when it first takes our bytes. The port's settings are put back. `TIOCEXCL` was rejected, since it can outlast a killed feeder.

**Test.** `readers/test_ports.py`.
