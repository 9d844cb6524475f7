# Counting vessels, however they were observed

`benchmarks/counting.py` draws traffic and ways to observe it, and holds zones and gates against the truth.
