package part

// GetMemoryBytes returns the size of the cached metadata.
func (c *Cache) GetMemoryBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.metadata.sizeBytes + c.decodedBlocks.sizeBytes
}
