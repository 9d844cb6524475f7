# A GPS restart aged the map

See [rows that were misdated or misplaced](bug-check-inputs.md).
