# The new clocks misread some good logs

See [rows that were misdated or misplaced](check-inputs.md).
