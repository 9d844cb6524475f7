# A fault of the core passed for a bad packet

An independent model that read the store and the driver found it. Any exception while a message was handled became the warning "dropped a message", and the core went on half changed.
One that arose afterwards, in a fold or in sending, was only logged by the event loop, and could leave the timer unset. Nobody watched the task that accepts callers.

**Fix.** Every callback of the driver runs under one guard. Only `ValueError`, by which the core refuses a message, drops one. Any other ends the craft, and nothing more is sent or written. So does a fault in accepting callers.
The core's fuzz tests already require that no damaged message raises anything else.

**Left.** A mistake of the core that happens to raise `ValueError` is still logged as a dropped message. So is any fault while a link opens a packet, with its traceback, since a stranger's packet must end no craft.
A fault in a call that the API makes into the core gives 500 and a traceback.

**Tests.** `node/test_faults_of_the_core.py`, and `test_a_fault_in_accepting_callers_ends_the_serving` in `node/test_server.py`.
