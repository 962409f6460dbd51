package codec

// The inputs of the tests are small, and must still be encoded with symbol tables.
func init() { untrainedBudgetBytes = 0 }
