"""How any part of a craft declines a call. The caller gets the status, and the fields as a body."""


class Refusal(Exception):
    def __init__(self, status: int, error: str, **fields: object) -> None:
        self.status = status
        self.fields = {**fields, "error": error}
