"""A craft's data folder."""
