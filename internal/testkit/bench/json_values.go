package bench

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"time"
)

// A custody event starts with a 128-bit ID: one random word, and the writer masked by it.
const (
	jsonValuePrefix = `{"event_id":"`
	eventIDBytes    = 16
	// maxJSONValueBytes bounds the length of a custody event.
	maxJSONValueBytes = 640
)

var (
	eventTypes   = []string{"gate_in", "gate_out", "load", "discharge", "yard_move", "transshipment", "rail_load", "customs_hold", "customs_release", "inspection"}
	ownerCodes   = []string{"MSCU", "MAEU", "CMAU", "COSU", "HLXU", "ONEU", "EGHU", "HMMU", "YMLU", "ZIMU", "TGHU", "TCNU", "TRLU", "GESU", "CAIU", "FCIU"}
	sizeTypes    = []string{"45G1", "22G1", "42G1", "45R1", "22R1", "22T6", "42U1", "L5G1"}
	portCodes    = []string{"NLRTM", "CNSHA", "SGSIN", "BEANR", "DEHAM", "CNNGB", "KRPUS", "USLAX", "AEJEA", "MYPKG", "ESVLC", "USNYC", "GBFXT", "BRSSZ", "INNSA", "MAPTM", "JPYOK", "ZADUR"}
	partyKinds   = []string{"terminal", "haulier", "carrier", "rail", "barge", "depot", "customs"}
	vesselNames  = []string{"Northern", "Pacific", "Atlantic", "Baltic", "Eastern", "Coral", "Polar", "Iberian", "Aegean", "Andaman", "Caspian", "Tasman"}
	vesselSeries = []string{"Trader", "Express", "Bridge", "Horizon", "Pioneer", "Spirit", "Voyager", "Harmony", "Summit", "Meridian"}
	eventRemarks = []string{
		"Seal verified at the gate", "Dent in the left side panel", "Door gasket worn", "Weight differs from the declaration",
		"Released after X-ray scan", "Corner casting scratched", "Late arrival, rebooked on the next voyage", "Placards replaced",
	}
)

// eventEncoder appends the pseudorandom fields of one custody event.
type eventEncoder struct {
	buffer []byte
	state  uint64
}

func (e *eventEncoder) drawNumber(count uint64) uint64 {
	e.state++
	return mixBits(e.state) % count
}

// appendChoice prefers the first choices.
func (e *eventEncoder) appendChoice(prefix string, choices []string) {
	count := uint64(len(choices))
	e.buffer = append(append(e.buffer, prefix...), choices[min(e.drawNumber(count), e.drawNumber(count))]...)
}

func (e *eventEncoder) appendNumber(prefix string, minimum, maximum uint64) {
	e.buffer = strconv.AppendUint(append(e.buffer, prefix...), minimum+e.drawNumber(maximum-minimum+1), 10)
}

// appendJSONValue appends a custody event that depends only on state and writer.
func appendJSONValue(buffer []byte, state uint64, writer writerID) []byte {
	const firstUnixMilliseconds, yearMilliseconds, vesselCount = 1_767_225_600_000, 365 * 86_400_000, 120
	var id [eventIDBytes]byte
	binary.LittleEndian.PutUint64(id[:], state)
	binary.LittleEndian.PutUint64(id[8:], uint64(writer)^mixBits(state))
	e := eventEncoder{buffer: hex.AppendEncode(append(buffer, jsonValuePrefix...), id[:]), state: state}
	e.appendChoice(`","type":"`, eventTypes)
	eventTime := time.UnixMilli(firstUnixMilliseconds + int64(e.drawNumber(yearMilliseconds)))
	e.buffer = eventTime.UTC().AppendFormat(append(e.buffer, `","time":"`...), time.RFC3339Nano)
	e.appendChoice(`","container":"`, ownerCodes)
	e.appendNumber("", 1_000_000, 9_999_999)
	e.appendChoice(`","size_type":"`, sizeTypes)
	e.appendChoice(`","location":{"port":"`, portCodes)
	e.appendNumber(`","block":`, 1, 60)
	e.appendNumber(`,"bay":`, 1, 48)
	e.appendNumber(`,"tier":`, 1, 6)
	e.appendChoice(`},"released_by":"`, partyKinds)
	e.appendNumber("-", 1, 400)
	e.appendChoice(`","received_by":"`, partyKinds)
	e.appendNumber("-", 1, 400)
	e.appendNumber(`","operator":"op-`, 1000, 3999)
	if isEmpty := e.drawNumber(5) == 0; isEmpty {
		e.appendNumber(`","status":"empty","gross_weight_kg":`, 2100, 4800)
	} else {
		e.appendNumber(`","status":"laden","gross_weight_kg":`, 6000, 32_500)
		e.appendNumber(`,"seal":"SL`, 10_000_000, 99_999_999)
		e.appendNumber(`","booking":"BK`, 200_000_000, 209_999_999)
		e.appendChoice(`","destination":"`, portCodes)
		e.appendNumber(`","hs_code":`, 1001, 9706)
	}
	if vessel := int(e.drawNumber(2 * vesselCount)); vessel < vesselCount {
		e.buffer = append(append(e.buffer, `,"vessel":{"name":"`...), vesselNames[vessel%len(vesselNames)]...)
		e.buffer = append(append(e.buffer, ' '), vesselSeries[vessel/len(vesselNames)]...)
		e.buffer = strconv.AppendInt(append(e.buffer, `","imo":`...), int64(9_300_000+vessel*4999), 10)
		e.appendNumber(`,"voyage":`, 601, 652)
		e.buffer = append(e.buffer, '}')
	}
	if e.drawNumber(10) == 0 {
		e.appendNumber(`,"temperature_c":-`, 1, 25)
	}
	if e.drawNumber(12) == 0 {
		e.appendChoice(`,"remarks":"`, eventRemarks)
		e.buffer = append(e.buffer, '"')
	}
	return append(e.buffer, '}')
}

// decodeJSONWriter returns false unless value starts as a custody event does.
func decodeJSONWriter(value []byte) (writerID, bool) {
	var id [eventIDBytes]byte
	text, found := bytes.CutPrefix(value, []byte(jsonValuePrefix))
	if !found || len(text) < 2*eventIDBytes {
		return 0, false
	}
	_, err := hex.Decode(id[:], text[:2*eventIDBytes])
	return writerID(binary.LittleEndian.Uint64(id[8:]) ^ mixBits(binary.LittleEndian.Uint64(id[:]))), err == nil
}
