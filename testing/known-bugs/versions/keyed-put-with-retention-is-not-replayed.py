"""The repeat of a keyed S3 put that has a retention is applied again, or is told that it failed.

Promises 106, 3 and 4. Each repeat commits the retention afresh, which raises the object's `version`, so
another client's `--if-version` fails. After the retention has been extended the repeat gets 500, and
after its date has passed, 400.

Right: each repeat gets the first answer, and changes nothing. It is also right to refuse the key with
501. The control asks for no retention.
"""

from datetime import UTC, datetime, timedelta

from scene import CONTROL, lines, main, need, time


def scenario(cluster):
    s3, wrong = cluster.s3(), []
    s3.create_bucket(Bucket="vault", ObjectLockEnabledForBucket=True)

    def extend():
        later = {"Mode": "COMPLIANCE", "RetainUntilDate": datetime.now(UTC) + timedelta(days=2)}
        s3.put_object_retention(Bucket="vault", Key="extended", Retention=later)

    cases = [
        ("plain", 3600, lambda: None),
        ("extended", 3600, extend),
        ("passed", 5, lambda: time.sleep(6)),
    ]
    for name, seconds, meanwhile in cases:
        until = (datetime.now(UTC) + timedelta(seconds=seconds)).strftime("%Y-%m-%dT%H:%M:%SZ")
        lock = {
            "x-amz-object-lock-mode": "COMPLIANCE",
            "x-amz-object-lock-retain-until-date": until,
        }
        request = (
            "PUT",
            f"/vault/{name}",
            b"frames",
            {"Idempotency-Key": "job-1"} | ({} if CONTROL else lock),
        )
        first = cluster.send(*request)
        if first[0] == 501:
            continue
        need(first[0] == 200, f"the put got {first}")
        meanwhile()
        [before] = lines("stat", f"kh://vault/{name}")
        again = cluster.send(*request)
        [after] = lines("stat", f"kh://vault/{name}")
        if again != first or after != before:
            wrong.append(
                f"{name}: 200 then {again[0]}, version {before['version']} to {after['version']}"
            )
    return bool(wrong), "; ".join(wrong) or "each repeat got the first answer, and changed nothing"


main(scenario)
