# A late copy doubled or erased batches, and its first fix set saved ones aside

Our own tests showed the first, and an independent model the second. See [A copy on trial](../a-copy-on-trial.md).
