"""The lab's subcommands of `wakemap`, and the programs that start its craft."""
