# The core answered a call twice

A storm of retirements found it. A claim that won at once stopped a writer in the middle of a tick, which then answered
its batches again. Sensors saw only the first answer.

**Fix.** A writer that stops forgets them. **Test.** `test_a_writer_that_is_stopped_within_a_tick_answers_no_call_twice`.
