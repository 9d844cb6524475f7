# A GPS restart aged the map

See [rows that were misdated or misplaced](check-inputs.md).
