"""AWS's CRT client cannot upload over 8 MiB with `If-Match`, or with the object's CRC32. Promises 354, 108.

Right: both are saved. Control: 1 MiB, which goes in one request.
"""

import aws_java
import scene

JAVA = """
var bytes = new byte[Integer.parseInt(args[3]) << 20];
var crc = new java.util.zip.CRC32();
crc.update(bytes);
var sum = java.util.Base64.getEncoder().encodeToString(java.nio.ByteBuffer.allocate(4).putInt((int) crc.getValue()).array());
var etag = s3.headObject(it -> it.bucket("bkt").key("film")).join().eTag();
for (var kind : java.util.List.of("If-Match", "CRC32")) {
    var put = PutObjectRequest.builder().bucket("bkt").key("film");
    put = kind.equals("CRC32") ? put.checksumCRC32(sum) : put.ifMatch(etag);
    try { s3.putObject(put.build(), AsyncRequestBody.fromBytes(bytes)).join(); }
    catch (Exception error) { System.out.println(kind + ": " + error.getCause().getMessage()); }
}
"""


def scenario(cluster):
    scene.must("cp", "-", "kh://bkt/film", input="old")
    return "; ".join(it[:95] for it in aws_java.run(cluster, JAVA, 1 if scene.CONTROL else 17))


aws_java.main(scenario, aws_java.CRT)
