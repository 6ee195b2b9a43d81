import pytest

from splitserve.model.reference import Reference


@pytest.mark.parametrize("temperature", [0, 1])
def test_teacher_forcing_equals_generation_up_to_the_first_wrong_token(temperature):
    reference = Reference("synthetic:tiny")
    body = {"prompt": list(range(300)), "max_tokens": 600, "ignore_eos": True, "seed": 5}
    body["temperature"] = temperature
    expected_ids = reference.complete_request(body)["token_ids"]
    assert list(reference.predict_tokens(body, expected_ids)) == expected_ids
    wrong_ids = [*expected_ids[:400], expected_ids[400] ^ 1, *expected_ids[401:]]
    assert list(reference.predict_tokens(body, wrong_ids))[:401] == expected_ids[:401]
    assert list(reference.predict_tokens(body, [])) == []
