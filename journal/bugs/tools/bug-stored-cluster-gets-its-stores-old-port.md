# A stored cluster got its store's old port

`every_stored_cluster_opens` failed once. It takes every old port so that all nodes move, but the stand-in store got its own again. With every other node moved, the rebuild was rightly refused as a rehearsal.

**Fix.** The test also removes the list of old ports, so no node asks for one.
