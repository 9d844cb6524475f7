from wakemap.area import Floats
from wakemap.model._links import Links
from wakemap.model.learn.moments import Ints

class Linker(Links):
    def __init__(self, rules: Floats) -> None: ...
    def update(self, moments: Floats, starts: Ints) -> None:
        """Makes the links those of these (n, 15) pieces. `starts` bounds each stream's pieces.

        It keeps `moments`, which must not change afterwards. After an error it is of no more use.
        """
