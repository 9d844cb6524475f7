# A live feed misdated rows after a clock stepped

See [rows that were misdated or misplaced](check-inputs.md).
