package coroutines

// getGoroutine returns the address of the runtime's record of the calling goroutine.
func getGoroutine() uintptr
