package cacheline

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestLoaderCoversEveryLineOfASlice(t *testing.T) {
	buffer := make([]byte, 8*lineBytes)
	getLine := func(pointer unsafe.Pointer) uintptr { return uintptr(pointer) / lineBytes }
	for start := range lineBytes {
		for end := start; end <= len(buffer); end++ {
			var loader Loader
			loader.AddBytes(buffer[start:end])
			expected, actual := map[uintptr]bool{}, map[uintptr]bool{}
			for index := start; index < end; index++ {
				expected[getLine(unsafe.Pointer(&buffer[index]))] = true
			}
			for _, address := range loader.addresses[:loader.count] {
				actual[getLine(address)] = true
			}
			require.Equal(t, expected, actual, "bytes %d to %d", start, end)
			loader.StartLoads()
		}
	}
}

func TestLoaderAcceptsAnyNumberOfNilPointers(t *testing.T) {
	var loader Loader
	for range 3*groupLength + 1 {
		AddPointer[int](&loader, nil)
	}
	require.Equal(t, 1, loader.count)
}
