package query

import "lodestone.example/lodestone.git/internal/statements/query/operator"

// GetMemory returns the memory that the queries of this node share.
func (e *Executor) GetMemory() *operator.Memory { return e.memory }
