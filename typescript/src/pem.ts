const BOUNDARY_TEXT = "(BEGIN|END) ((TRUSTED|X509|RSA|EC|ENCRYPTED) )?(CERTIFICATE|PRIVATE KEY)";
/** It also matches a boundary that has lost a part, but not its words within other text. */
const BOUNDARY_PATTERN = new RegExp(`--${BOUNDARY_TEXT}|\\b${BOUNDARY_TEXT}--|^\\W*${BOUNDARY_TEXT}\\W*($|MII)|^-----BEGIN$`);
const CONTROL_Z = 0x1a;

/**
 * Returns the blocks of a PEM file as editors save it and shells concatenate it, without any other text.
 * It throws for a damaged block, which OpenSSL may skip.
 */
export function normalizePem(content: Buffer, fileName: string): string {
  // PEM is ASCII, so the other bytes are byte order marks, the high bytes of UTF-16, and the Ctrl-Z of the Windows copy command.
  const text = Buffer.from(content.filter((byte) => byte > 0 && byte < 0x80 && byte !== CONTROL_Z)).toString();
  const blocks: string[] = [];
  let blockLines: string[] = [];
  for (const line of text.replaceAll("----------BEGIN", "-----\n-----BEGIN").split(/\r\n?|\n/).map((untrimmed) => untrimmed.trim())) {
    // OpenSSL accepts an empty line only after the headers of an encrypted key.
    if (line.startsWith("#") || (line === "" && !blockLines.at(-1)?.includes(":"))) {
      continue;
    }
    if (blockLines.length === 0 && line.startsWith("-----BEGIN ")) {
      blockLines = [line];
    } else if ((blockLines.length > 0 && line.startsWith("-----")) || BOUNDARY_PATTERN.test(line)) {
      if (!isCompleteBlock(blockLines, line)) {
        throw new TypeError(`${fileName}: PEM block ${blocks.length + 1} is damaged: expected a BEGIN line, complete base64 data and a matching END line`);
      }
      blocks.push([...blockLines, line, ""].join("\n"));
      blockLines = [];
    } else if (blockLines.length > 0) {
      blockLines.push(line);
    }
  }
  if (blockLines.length > 0) {
    throw new TypeError(`${fileName}: PEM block ${blocks.length + 1} is damaged: it has no END line`);
  } else if (blocks.length === 0) {
    throw new TypeError(`${fileName} ${text.trim() === "" ? "is empty" : "has no PEM block"}`);
  }
  return blocks.join("");
}

function isCompleteBlock([beginLine, ...lines]: string[], endLine: string): boolean {
  const base64 = lines.filter((line) => !line.includes(":")).join("").replace(/\s/g, "");
  if (lines.length === 0 || endLine !== beginLine?.replace("BEGIN", "END") || !endLine.endsWith("-----") || base64.length % 4 !== 0 || !/^[A-Za-z0-9+/]*={0,2}$/.test(base64)) {
    return false;
  }
  // A certificate has over 127 bytes, so its DER length is in the long form.
  const encoded = Buffer.from(base64, "base64");
  const headerSize = 2 + ((encoded[1] ?? 0) & 0x7f);
  return beginLine !== "-----BEGIN CERTIFICATE-----" || encoded.length === headerSize + encoded.subarray(2, headerSize).reduce((length, byte) => 256 * length + byte, 0);
}
