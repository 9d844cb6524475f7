# A damaged archive was cut in silence

See [rows that were misdated or misplaced](bug-check-inputs.md).
