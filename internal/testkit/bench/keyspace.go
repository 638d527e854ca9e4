package bench

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
)

// keyIndex numbers the keys of a run in their byte order, so that a scan
// covers a range of indexes. Unique event keys have no index, and the keys
// of a scattered class are numbered in the order of their creation.
type keyIndex uint32

// A key is its class's prefix and an ID of four letters and seven digits.
const (
	idLetterCount = 4
	idLength      = 11
	idCount       = 26 * 26 * 26 * 26 * 10_000_000
	// scatterBits covers 96% of the IDs.
	scatterBits = 42
)

// Documents are overwritten, and take under 3% of a large state.
const (
	keysPerDocument  = 250_000
	maxDocumentCount = 64
)

// minValueBytes holds a value's writer ID, its amount and 12 bytes that authenticate both.
const minValueBytes = 24

// keyClass is a range of indexes whose keys share a prefix and a value size.
type keyClass struct {
	prefix string
	first  keyIndex
	count  int
	// valueBytes is an upper bound if values is ValuesJSON.
	valueBytes int
	values     ValueSet
	// isScattered gives consecutive indexes unrelated IDs.
	isScattered bool
}

// keyspace derives keys and values, so that the history need not store them.
type keyspace struct {
	prefix  string
	seed    uint64
	classes []*keyClass // in byte order of their prefixes
	// keyCount is the number of indexes.
	keyCount int
	// initialCount is the number of leading indexes that exist before the first handoff.
	initialCount int
	// initialWriter wrote those keys before the run. It is zero without a dataset.
	initialWriter writerID

	accounts, containers, counters, documents, events, holds, manifests *keyClass
}

func newKeyspace(options Options) *keyspace {
	keys := &keyspace{prefix: options.KeyPrefix, seed: options.Seed}
	addClass := func(name string, isUsed bool, count, valueBytes int) *keyClass {
		class := &keyClass{prefix: keys.prefix + name + "/", first: keyIndex(keys.keyCount), valueBytes: valueBytes}
		if isUsed && count > 0 {
			class.count = count
			keys.keyCount += count
			keys.classes = append(keys.classes, class)
		}
		return class
	}
	isMixed, containerCount := options.Workload == WorkloadMixed, options.KeyCount
	if options.Workload == WorkloadHotKey || options.Workload == WorkloadCounter {
		containerCount = 1
	}
	if options.DeletesEvents {
		containerCount /= 2
	}
	keys.accounts = addClass("account", isMixed, accountCount, minValueBytes)
	keys.containers = addClass("container", true, containerCount, options.ValueBytes)
	keys.counters = addClass("counter", isMixed, counterCount, minValueBytes)
	keys.documents = addClass("document", options.DeletesEvents, min(options.KeyCount/keysPerDocument+1, maxDocumentCount), maxValueBytes)
	eventCount := options.EventKeyCount
	if options.DeletesEvents {
		eventCount = math.MaxUint32 - keys.keyCount
	}
	keys.events = addClass("event", options.isHandoff(), eventCount, options.ValueBytes)
	keys.holds = addClass("hold", isMixed, holdCount, options.ValueBytes)
	keys.manifests = addClass("manifest", isMixed, manifestCount, manifestBytes)
	keys.initialCount = keys.keyCount - keys.events.count
	if options.DeletesEvents {
		keys.initialCount += options.KeyCount - containerCount
		keys.initialWriter, keys.events.isScattered = datasetWriter, true
	}
	for _, class := range []*keyClass{keys.containers, keys.events} {
		if class.values = options.Values; class.values == ValuesJSON {
			class.valueBytes = maxJSONValueBytes
		}
	}
	return keys
}

// countInitialKeys returns the number of keys of class that exist before the first handoff.
func (k *keyspace) countInitialKeys(class *keyClass) int {
	return min(class.count, k.initialCount-int(class.first))
}

// estimateInitialBytes returns the size of the initial keys and values, from a sample of each class.
func (k *keyspace) estimateInitialBytes() (totalBytes int64) {
	const sampleBytes = 1 << 20
	for _, class := range k.classes {
		var sample []byte
		key := class.first
		for ; len(sample) < sampleBytes && key < class.getEnd(); key++ {
			sample = k.appendValue(k.appendKey(sample, key), key, content{writer: datasetWriter})
		}
		totalBytes += int64(len(sample)) * int64(k.countInitialKeys(class)) / int64(key-class.first)
	}
	return totalBytes
}

// sortKeys returns a function that gives the first count keys of the class in byte order.
func (c *keyClass) sortKeys(count int) func(position int) keyIndex {
	if !c.isScattered {
		return func(position int) keyIndex { return c.first + keyIndex(position) }
	}
	numbers := make([]uint64, count)
	for index := range numbers {
		numbers[index] = scatterNumber(uint64(index))
	}
	slices.Sort(numbers)
	return func(position int) keyIndex { return c.first + keyIndex(scatterNumber(numbers[position])) }
}

// scatterNumber permutes the numbers of scatterBits bits. It is a Feistel
// network whose round keys are a palindrome, so it is its own inverse.
func scatterNumber(number uint64) uint64 {
	const halfBits, halfMask = scatterBits / 2, 1<<(scatterBits/2) - 1
	left, right := number>>halfBits, number&halfMask
	for _, roundKey := range [...]uint64{1, 2, 3, 2, 1} {
		left, right = right, left^mixBits(roundKey<<halfBits|right)&halfMask
	}
	return right<<halfBits | left
}

func (c *keyClass) drawKey(random *rand.Rand) keyIndex {
	return c.first + keyIndex(random.IntN(c.count))
}

func (c *keyClass) getEnd() keyIndex {
	return c.first + keyIndex(c.count)
}

func getIDDigit(position int) (zero byte, radix uint64) {
	if position < idLetterCount {
		return 'A', 26
	}
	return '0', 10
}

// appendID spreads the class's keys evenly over all IDs, preserving their order.
func (c *keyClass) appendID(buffer []byte, key keyIndex) []byte {
	var id [idLength]byte
	number := uint64(key-c.first) * (idCount / uint64(c.count))
	if c.isScattered {
		number = scatterNumber(uint64(key - c.first))
	}
	for position := idLength - 1; position >= 0; position-- {
		zero, radix := getIDDigit(position)
		id[position] = zero + byte(number%radix)
		number /= radix
	}
	return append(buffer, id[:]...)
}

func (c *keyClass) parseID(id []byte) (keyIndex, bool) {
	if len(id) != idLength {
		return 0, false
	}
	var number uint64
	for position, character := range id {
		zero, radix := getIDDigit(position)
		if uint64(character-zero) >= radix {
			return 0, false
		}
		number = number*radix + uint64(character-zero)
	}
	if c.isScattered {
		offset := scatterNumber(number)
		return c.first + keyIndex(offset), number < 1<<scatterBits && offset < uint64(c.count)
	}
	stride := idCount / uint64(c.count)
	return c.first + keyIndex(number/stride), number%stride == 0 && number/stride < uint64(c.count)
}

func (k *keyspace) getClass(key keyIndex) *keyClass {
	classIndex := 0
	for key >= k.classes[classIndex].getEnd() {
		classIndex++
	}
	return k.classes[classIndex]
}

func (k *keyspace) appendKey(buffer []byte, key keyIndex) []byte {
	class := k.getClass(key)
	return class.appendID(append(buffer, class.prefix...), key)
}

func (k *keyspace) formatKey(key keyIndex) string {
	return string(k.appendKey(nil, key))
}

// parseKey is the inverse of appendKey.
func (k *keyspace) parseKey(name []byte) (keyIndex, bool) {
	for _, class := range k.classes {
		if id, found := bytes.CutPrefix(name, []byte(class.prefix)); found {
			return class.parseID(id)
		}
	}
	return 0, false
}

// appendEventKey appends the unique key that the handoff writer adds for container.
func (k *keyspace) appendEventKey(buffer []byte, container keyIndex, writer writerID) []byte {
	buffer = k.containers.appendID(append(buffer, k.events.prefix...), container)
	return strconv.AppendUint(append(buffer, '/'), uint64(writer), 36)
}

// content is what a value encodes: its writer, and a counter value or balance.
// The zero content stands for an absent key.
type content struct {
	writer writerID
	amount int32
}

// eventSalt keeps the value of a unique event different from its container's.
const eventSalt = 1 << 32

func (k *keyspace) appendValue(buffer []byte, key keyIndex, value content) []byte {
	return k.appendSaltedValue(buffer, uint64(key), value, k.getClass(key))
}

func (k *keyspace) appendEventValue(buffer []byte, container keyIndex, writer writerID) []byte {
	return k.appendSaltedValue(buffer, eventSalt+uint64(container), content{writer: writer}, k.events)
}

// appendSaltedValue appends a custody event, or pseudorandom bytes, which no compressor can
// shrink: one random word, the content masked by that word, and random filler.
func (k *keyspace) appendSaltedValue(buffer []byte, salt uint64, value content, class *keyClass) []byte {
	end := len(buffer) + class.valueBytes
	if value.writer != datasetWriter {
		salt += k.seed
	}
	state := mixBits(mixBits(mixBits(salt)+uint64(value.writer)) + uint64(value.amount))
	if class.values == ValuesJSON {
		return appendJSONValue(buffer, state, value.writer)
	}
	if class.values == ValuesPadded {
		return appendPaddedValue(buffer, state, value, class.valueBytes)
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, state)
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(value.writer)^mixBits(state))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(value.amount)^uint32(mixBits(^state)))
	for len(buffer) < end {
		state++
		buffer = binary.LittleEndian.AppendUint64(buffer, mixBits(state))
	}
	return buffer[:end]
}

// decodeValue returns the content that value claims. The caller confirms the
// claim by deriving the value again.
func decodeValue(value []byte) content {
	if writer, isJSON := decodeJSONWriter(value); isJSON {
		return content{writer: writer}
	}
	if claimed, isPadded := decodePaddedValue(value); isPadded {
		return claimed
	}
	if len(value) < minValueBytes {
		return content{}
	}
	state := binary.LittleEndian.Uint64(value)
	return content{
		writer: writerID(binary.LittleEndian.Uint64(value[8:]) ^ mixBits(state)),
		amount: int32(binary.LittleEndian.Uint32(value[16:]) ^ uint32(mixBits(^state))),
	}
}

// mixBits is the SplitMix64 output function.
func mixBits(bits uint64) uint64 {
	bits *= 0x9e3779b97f4a7c15
	bits = (bits ^ bits>>30) * 0xbf58476d1ce4e5b9
	bits = (bits ^ bits>>27) * 0x94d049bb133111eb
	return bits ^ bits>>31
}

func (k *keyspace) getMaxValueBytes() int {
	maxBytes := 0
	for _, class := range k.classes {
		maxBytes = max(maxBytes, class.valueBytes)
	}
	return maxBytes
}
