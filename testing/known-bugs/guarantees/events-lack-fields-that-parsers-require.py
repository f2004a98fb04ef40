"""`notify`'s records lack fields that all of S3's have, so `S3Model` of aws-lambda-powertools refuses them.

Right: a record has them. With --control, only the other fields that it requires are looked for.
"""

from events import notify, receiver
from scene import CONTROL, Cluster, main, need, until

PRESENT = "eventVersion eventSource awsRegion eventTime eventName s3.bucket.arn s3.object.key"
OTHERS = """userIdentity.principalId requestParameters.sourceIPAddress responseElements
    s3.bucket.ownerIdentity.principalId"""


def has(value, path):
    return all((value := value.get(it)) is not None for it in path.split("."))


def scenario(work):
    cluster, records = Cluster(work), []
    notify(cluster, receiver(lambda it, _: records.append(it) or 200))
    cluster.put("kh://media/film.mov", "frames")
    need(until(lambda: records, 30), "no event comes")
    missing = [it for it in (PRESENT if CONTROL else OTHERS).split() if not has(records[0], it)]
    return missing, f"the record lacks {missing}"


main(scenario)
