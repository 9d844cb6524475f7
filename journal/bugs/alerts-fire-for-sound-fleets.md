# Alerts fired for sound fleets

Found by the model that first gave real craft's metrics to the rules. The earlier tests had made up each series.

- `SensorSilent` fired for every craft that has no sensor, such as a shore station.
- A retired craft that still ran, and was still scraped, raised `CraftAnswersNoReads` and `CraftBehind`. It also raised `CraftOutOfReach` for the whole fleet, which hid any real split.

**Fix.** The rules leave out craft whose sensor's state is `none`, and those that report `wakemap_retired`. A feed whose receiver never speaks is `silent`, and still raises both alerts.
`CraftDown` still fires for a retired craft that is off until it is dropped from the targets, since Prometheus cannot match a target to a craft that does not answer.

**Tests.** `tests/node/test_alerts.py` raises eight of the twelve alerts from real craft's metrics. `tests/node/test_prometheus.py` raises all from made-up ones.
