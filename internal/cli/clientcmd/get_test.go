package clientcmd

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/cli/cmdline"
)

func TestTerminalOutputHasNoControlCharacters(t *testing.T) {
	const text = "é\n\x1b[2J\r\u009b\u202e\U000e0001"
	var output bytes.Buffer
	printer := cmdline.NewResultPrinter(&output, false)
	printer.IsTerminal = true
	printValue(printer, client.Item{Value: []byte(text + "\xff")})
	require.NoError(t, printer.FinishOutput(nil))
	require.Equal(t, "é\n"+`\x1b[2J\r\u009b\u202e\U000e0001\xff`+"\n", output.String())

	output.Reset()
	printer.PrintJSON(text)
	require.NoError(t, printer.FinishOutput(nil))
	require.Equal(t, `"é\n\u001b[2J\r\u009b\u202e\udb40\udc01"`+"\n", output.String())
}
