// Verifies files with OpenJDK 25, and throws if one is invalid.
//
//   chain ROOT CERTIFICATE...   from the end entity to the root's child
//   request REQUEST             in DER
//   cms SIGNATURE CONTENT

import java.io.FileInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.*;
import java.util.*;
import sun.security.pkcs.PKCS7;
import sun.security.pkcs10.PKCS10;

public class VerifyPkix {
    public static void main(String[] arguments) throws Exception {
        byte[] firstFile = Files.readAllBytes(Path.of(arguments[1]));
        switch (arguments[0]) {
            case "chain" -> verifyChain(Arrays.copyOfRange(arguments, 1, arguments.length));
            // The constructor verifies the signature.
            case "request" -> System.out.println(new PKCS10(firstFile).getSubjectName());
            case "cms" -> {
                PKCS7 signature = new PKCS7(firstFile);
                var signers = signature.verify(Files.readAllBytes(Path.of(arguments[2])));
                Objects.requireNonNull(signers, "invalid CMS signature");
                System.out.println(signers[0].getCertificate(signature).getSubjectX500Principal());
            }
            default -> throw new IllegalArgumentException(arguments[0]);
        }
    }

    static void verifyChain(String[] paths) throws Exception {
        CertificateFactory factory = CertificateFactory.getInstance("X.509");
        List<X509Certificate> chain = new ArrayList<>();
        for (String path : paths) {
            chain.add((X509Certificate) factory.generateCertificate(new FileInputStream(path)));
        }
        X509Certificate root = chain.remove(0);
        root.verify(root.getPublicKey());
        PKIXParameters parameters = new PKIXParameters(Set.of(new TrustAnchor(root, null)));
        parameters.setRevocationEnabled(false);
        CertPathValidator.getInstance("PKIX").validate(factory.generateCertPath(chain), parameters);
    }
}
