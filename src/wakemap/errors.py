"""The base of every error that is meant for a user's eyes."""


class WakemapError(Exception):
    """Its message says what is wrong and what to do. Commands print it without a traceback."""


class MissingExtra(WakemapError):
    """What a craft never runs is installed only on request."""

    def __init__(self, purpose: str, extra: str, package: str) -> None:
        super().__init__(f"{purpose} needs the extra `{extra}`: pip install {package}")
