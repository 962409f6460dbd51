package simulation

// catalogMutations name the scenarios of the simulator in internal/statements/catalog.
var catalogMutations []mutation
