# Two receivers with two clocks doubled reports

See [rows that were misdated or misplaced](check-inputs.md).
