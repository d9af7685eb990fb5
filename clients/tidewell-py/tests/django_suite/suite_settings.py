import json
import os

DATABASES = {
    alias: {"ENGINE": "tidewell.django", "NAME": f"{url}never-used", "TEST": {"NAME": url, "PASSWORD": token}}
    for alias, (url, token) in json.loads(os.environ["DATABASES"]).items()
}
SECRET_KEY = "only for tests"
PASSWORD_HASHERS = ["django.contrib.auth.hashers.MD5PasswordHasher"]
DEFAULT_AUTO_FIELD = "django.db.models.AutoField"
USE_TZ = False
