# The history check on separate machines

**Question.** Do the promises for tokens, streams, the insert queue, rollups, views, deletes and column changes hold through power loss,
one-way partitions, clock skew and registry damage? One machine cannot show the first and the third.
