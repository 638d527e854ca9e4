package example.hubbard.ledgerkv;

import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.interfaces.ECPublicKey;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.KeySpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import okhttp3.OkHttpClient;
import okio.Buffer;
import okio.ByteString;

/** Turns PEM credentials into the TLS settings of OkHttp. */
final class Tls {
  private static final Pattern PRIVATE_KEY = Pattern.compile("-----BEGIN (RSA |EC )?PRIVATE KEY-----([^-]+)-----END");
  /** The version and the algorithm that PKCS #8 puts before an RSA key of PKCS #1. */
  private static final ByteString RSA_KEY_PREFIX = ByteString.decodeHex("020100300d06092a864886f70d0101010500");
  /** The version of SEC 1, and the tag of the scalar. */
  private static final ByteString EC_KEY_PREFIX = ByteString.decodeHex("02010104");
  private static final int DER_LONG_SEQUENCE = 0x3082;
  private static final int DER_LONG_OCTET_STRING = 0x0482;

  private Tls() {}

  static void configureClient(OkHttpClient.Builder builder, ClientOptions options) throws GeneralSecurityException, IOException {
    KeyStore authorities = options.authorities == null ? null : createKeyStore();
    if (authorities != null) {
      for (Certificate authority : parseCertificates("authorities", options.authorities)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), authority);
      }
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    KeyStore identity = createKeyStore();
    char[] password = "unused".toCharArray();
    if (options.certificate != null || options.key != null) {
      Certificate[] chain = parseCertificates("certificate", options.certificate);
      KeyFactory factory = KeyFactory.getInstance(chain[0].getPublicKey().getAlgorithm());
      identity.setKeyEntry("client", factory.generatePrivate(parseKey(options.key, chain[0].getPublicKey())), password, chain);
    }
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(identity, password);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    builder.sslSocketFactory(context.getSocketFactory(), (X509TrustManager) trust.getTrustManagers()[0]);
    HostnameVerifier verifier = builder.build().hostnameVerifier();
    builder.hostnameVerifier((host, session) -> verifier.verify(host, session) || host.contains(":") && verifier.verify(expandAddress(host), session));
  }

  /** OkHttp 3 compares an IPv6 address as text with that of a certificate, which the JDK writes in full. A literal needs no resolver. */
  private static String expandAddress(String literal) {
    try {
      return InetAddress.getByName(literal).getHostAddress();
    } catch (UnknownHostException malformed) {
      return literal;
    }
  }

  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    return store;
  }

  private static Certificate[] parseCertificates(String name, String pem) throws CertificateException, IOException {
    Buffer content = new Buffer();
    Pem.splitBlocks(pem == null ? "" : pem, name).stream().filter(block -> block.contains("CERTIFICATE-----")).forEach(content::writeUtf8);
    Certificate[] certificates = CertificateFactory.getInstance("X.509").generateCertificates(content.inputStream()).toArray(new Certificate[0]);
    if (certificates.length == 0) {
      throw new CertificateException(name + " has no certificate");
    }
    return certificates;
  }

  private static KeySpec parseKey(String pem, PublicKey publicKey) throws GeneralSecurityException {
    Matcher block = PRIVATE_KEY.matcher(pem == null ? "" : pem);
    if (!block.find()) {
      throw new GeneralSecurityException("key has no PEM block PRIVATE KEY; convert it with openssl pkcs8 -topk8 -nocrypt");
    }
    byte[] encoded = Base64.getMimeDecoder().decode(block.group(2));
    if ("EC ".equals(block.group(1))) {
      return parseEcKey(encoded, publicKey);
    } else if (block.group(1) != null) {
      Buffer content = new Buffer().write(RSA_KEY_PREFIX).writeShort(DER_LONG_OCTET_STRING).writeShort(encoded.length).write(encoded);
      encoded = new Buffer().writeShort(DER_LONG_SEQUENCE).writeShort((int) content.size()).write(content.readByteArray()).readByteArray();
    }
    return new PKCS8EncodedKeySpec(encoded);
  }

  /** A key of SEC 1 starts with its version and its scalar. The certificate has the curve. */
  private static KeySpec parseEcKey(byte[] encoded, PublicKey publicKey) throws GeneralSecurityException {
    int prefixIndex = ByteString.of(encoded).indexOf(EC_KEY_PREFIX);
    int start = prefixIndex + EC_KEY_PREFIX.size() + 1;
    if (!(publicKey instanceof ECPublicKey) || prefixIndex < 0 || start >= encoded.length || encoded[start - 1] <= 0) {
      throw new GeneralSecurityException("key has a block EC PRIVATE KEY that is malformed, or does not match the algorithm of certificate");
    }
    return new ECPrivateKeySpec(new BigInteger(1, Arrays.copyOfRange(encoded, start, start + encoded[start - 1])), ((ECPublicKey) publicKey).getParams());
  }
}
