# A click on a gate's pin doubled its count

An independent model that tried the map in Chromium found it. A gate of 0.92 and 1.01 vessels an hour read 1.93 both ways.

**Cause.** Leaflet hands a click on a marker without a listener to the map, and every click on the map added a point. The third point lay under the first, so the line ran back over itself. A stray click elsewhere also extended the gate. A click on a zone's first corner added a corner a few pixels off, which could cross the first edge.

**Fix.** A shape is now either open or finished. A gate is finished at two points, and a zone at a click within 16 px of a corner. Such a click never adds a point. Esc no longer deletes a shape. While a pin is dragged, the panel shows no figure.

**Cost.** A bent gate takes a press of **Extend** for each further point.

**Tests.** `tests/map/test_asking.py`: `test_a_finished_gate_grows_only_when_it_is_extended` and `test_a_click_on_its_first_corner_closes_a_zone`.
