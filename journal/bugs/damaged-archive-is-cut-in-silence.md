# A damaged archive was cut in silence

See [rows that were misdated or misplaced](check-inputs.md).
