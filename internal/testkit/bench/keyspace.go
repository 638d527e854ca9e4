package bench

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
)

// keyIndex numbers the keys of a run in their byte order, so that a scan
// covers a range of indexes. Unique event keys have no index.
type keyIndex uint32

// A key is its class's prefix and an ID of four letters and seven digits.
const (
	idLetterCount = 4
	idLength      = 11
	idCount       = 26 * 26 * 26 * 26 * 10_000_000
)

// minValueBytes holds a value's stamp, its amount and 12 bytes that authenticate both.
const minValueBytes = 24

// keyClass is a range of indexes whose keys share a prefix and a value size.
type keyClass struct {
	prefix     string
	first      keyIndex
	count      int
	valueBytes int
}

// keyspace derives keys and values, so that the history need not store them.
type keyspace struct {
	prefix  string
	seed    uint64
	classes []*keyClass // in byte order of their prefixes
	// keyCount is the number of indexes.
	keyCount int
	// initialWriter wrote every key before the run. It is zero without a dataset.
	initialWriter stamp

	accounts, containers, counters, events, holds, manifests *keyClass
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
	if options.Workload == WorkloadHotKey {
		containerCount = 1
	}
	keys.accounts = addClass("account", isMixed, accountCount, minValueBytes)
	keys.containers = addClass("container", true, containerCount, options.ValueBytes)
	keys.counters = addClass("counter", isMixed, counterCount, minValueBytes)
	keys.events = addClass("event", options.isHandoff(), options.EventKeyCount, options.ValueBytes)
	keys.holds = addClass("hold", isMixed, holdCount, options.ValueBytes)
	keys.manifests = addClass("manifest", isMixed, manifestCount, manifestBytes)
	return keys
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
func (k *keyspace) appendEventKey(buffer []byte, container keyIndex, writer stamp) []byte {
	buffer = k.containers.appendID(append(buffer, k.events.prefix...), container)
	return strconv.AppendUint(append(buffer, '/'), uint64(writer), 36)
}

// content is what a value encodes: its writer, and a counter value or balance.
// The zero content stands for an absent key.
type content struct {
	writer stamp
	amount int32
}

// eventSalt keeps the value of a unique event different from its container's.
const eventSalt = 1 << 32

func (k *keyspace) appendValue(buffer []byte, key keyIndex, value content) []byte {
	return k.appendSaltedValue(buffer, uint64(key), value, k.getClass(key).valueBytes)
}

func (k *keyspace) appendEventValue(buffer []byte, container keyIndex, writer stamp) []byte {
	return k.appendSaltedValue(buffer, eventSalt+uint64(container), content{writer: writer}, k.events.valueBytes)
}

// appendSaltedValue appends pseudorandom bytes, which no compressor can
// shrink: one random word, the content masked by that word, and random filler.
func (k *keyspace) appendSaltedValue(buffer []byte, salt uint64, value content, valueBytes int) []byte {
	end := len(buffer) + valueBytes
	if value.writer != datasetWriter {
		salt += k.seed
	}
	state := mixBits(mixBits(mixBits(salt)+uint64(value.writer)) + uint64(value.amount))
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
	if len(value) < minValueBytes {
		return content{}
	}
	state := binary.LittleEndian.Uint64(value)
	return content{
		writer: stamp(binary.LittleEndian.Uint64(value[8:]) ^ mixBits(state)),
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
