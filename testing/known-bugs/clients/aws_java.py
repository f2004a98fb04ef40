"""Runs one Java program against a scene's S3 front, with one of AWS's SDKs. Needs `java` and `mvn`."""

import os
import re
import subprocess

import scene

V1 = ("com.amazonaws:aws-java-sdk-s3:1.12.780",)
V2 = ("software.amazon.awssdk:s3:" + os.environ.get("AWS_JAVA_V2", "2.31.50"),)
CRT = (*V2, "software.amazon.awssdk.crt:aws-crt:0.38.1")

V1_START = """
import com.amazonaws.auth.*;
import com.amazonaws.client.builder.AwsClientBuilder.EndpointConfiguration;
import com.amazonaws.services.s3.*;
import com.amazonaws.services.s3.model.*;
public class Main { public static void main(String[] args) throws Exception {
var s3 = AmazonS3ClientBuilder.standard().withPathStyleAccessEnabled(true)
    .withEndpointConfiguration(new EndpointConfiguration(args[0], "us-east-1"))
    .withCredentials(new AWSStaticCredentialsProvider(new BasicAWSCredentials(args[1], args[2]))).build();
"""
V2_START = """
import software.amazon.awssdk.auth.credentials.*;
import software.amazon.awssdk.core.async.*;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.*;
import software.amazon.awssdk.services.s3.model.*;
public class Main { public static void main(String[] args) throws Exception {
var s3 = S3AsyncClient.builder().endpointOverride(java.net.URI.create(args[0]))
    .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(args[1], args[2])))
    .region(Region.US_EAST_1).forcePathStyle(true).build();
"""
STARTS = {V1: V1_START, V2: V2_START, CRT: V2_START.replace("Client.builder", "Client.crtBuilder")}


def main(scenario, sdk):
    def fetch(work):
        row = "<dependency><groupId>{}</groupId><artifactId>{}</artifactId><version>{}</version></dependency>"
        rows = "".join(row.format(*it.split(":")) for it in sdk)
        head = "<modelVersion>4.0.0</modelVersion><groupId>a</groupId><artifactId>a</artifactId><version>1</version>"
        (work / "pom.xml").write_text(
            f"<project>{head}<dependencies>{rows}</dependencies></project>"
        )
        command = ["mvn", "-q", "dependency:copy-dependencies", "-DoutputDirectory=lib"]
        done = subprocess.run(command, cwd=work, capture_output=True, text=True)
        scene.need(done.returncode == 0, f"mvn failed: {done.stdout}")
        return STARTS[sdk]

    def with_bucket(cluster):
        scene.must("mb", "kh://bkt")
        return scenario(cluster)

    scene.main(with_bucket, flags=["--s3"], prepare=fetch)


def run(cluster, body, *arguments):
    """Runs `body`, which has the client `s3` and `arguments` from args[3] on. Gives its lines."""
    (cluster.work / "Main.java").write_text(f"{cluster.prepared}{body}System.exit(0); }} }}")
    names = ["ENDPOINT_URL", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY"]
    front = [re.search(f"AWS_{it}=(.*)", cluster.said)[1] for it in names]
    environment = {name: it for name, it in os.environ.items() if not name.startswith("AWS_")}
    environment["AWS_EC2_METADATA_DISABLED"] = "true"
    command = ["java", "-cp", "lib/*", "Main.java", *front, *map(str, arguments)]
    done = subprocess.run(
        command, cwd=cluster.work, env=environment, capture_output=True, text=True, timeout=240
    )
    scene.need(done.returncode == 0, f"java failed: {done.stderr}")
    print(done.stdout, end="")
    return done.stdout.splitlines()
