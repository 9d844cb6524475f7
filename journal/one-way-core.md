# A core that calls nobody, and a save that waits for no fuse

## The problem

`Craft.submit` took a function, which the writer called in the middle of a step. That function was the
model's fold, and every ten minutes the fold fused the whole map for adoption. Among 30 craft that roam,
such a save took over 0.15 s longer than the rest. And thirteen modules of the node read the core's parts directly.

## The fold as an effect

| Option | Verdict |
|---|---|
| Put the fold in a list of `Effects`, like a datagram | A later waiter of the same commit can move or close the writer before the driver looks. Each would have to withdraw the fold |
| Fold in another thread | The same, for longer, and the interpreter's lock leaves no gain |
| **The driver asks `take_fold`, and answers at once** | Chosen. The fold is made up at that moment, so nothing can come between. A batch now always passes through the queue, which removed a branch |

The node reads `Face`, and gives commands only inside `with driver`. The parts still share seven objects
through `Part`: narrowing that touches every file of the package, for no change in behaviour.

## Adoption

The fuse now follows a save, in the readers' thread, and the next batch carries the ids. A craft that is
being read has the map already. Meanwhile a component's number may have gone to a new piece, so an id is
carried only if the piece's first time is unchanged. The same 30 craft: median 35 ms, worst 46.

The price is that ids come a batch later, or several when a file is fed.
