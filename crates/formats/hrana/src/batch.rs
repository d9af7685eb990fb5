//! Statements that run in order, each under a condition on those before.

use serde::{Deserialize, Serialize};

use crate::json::required;
use crate::{Error, Stmt, StmtResult, code};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub condition: Option<Condition>,
    pub stmt: Stmt,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", try_from = "FlatCondition")]
pub enum Condition {
    Ok {
        step: u32,
    },
    /// The step ran and failed. A skipped step is neither this nor `Ok`.
    Error {
        step: u32,
    },
    Not {
        cond: Box<Condition>,
    },
    And {
        conds: Vec<Condition>,
    },
    Or {
        conds: Vec<Condition>,
    },
    IsAutocommit,
}

/// One entry for each step in both arrays. A skipped step has neither a result nor an error.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BatchResult {
    pub step_results: Vec<Option<StmtResult>>,
    pub step_errors: Vec<Option<Error>>,
}

impl BatchResult {
    /// The results of the steps that ran, or the first error.
    pub fn whole(self) -> Result<Vec<StmtResult>, Error> {
        match self.step_errors.into_iter().flatten().next() {
            Some(error) => Err(error),
            None => Ok(self.step_results.into_iter().flatten().collect()),
        }
    }
}

impl Batch {
    /// Each statement runs only if the one before it has succeeded.
    pub fn chain(stmts: impl IntoIterator<Item = Stmt>) -> Self {
        let step = |(stmt, at): (Stmt, u32)| Step {
            condition: at.checked_sub(1).map(|step| Condition::Ok { step }),
            stmt,
        };
        Self { steps: stmts.into_iter().zip(0..).map(step).collect() }
    }

    /// All of `stmts` or none, the way that `@libsql/client` sends it. Statement `n` is step `n + 1`.
    pub fn transaction(begin: &str, stmts: impl IntoIterator<Item = Stmt>) -> Self {
        let Self { mut steps } =
            Self::chain([Stmt::new(begin)].into_iter().chain(stmts).chain([Stmt::new("COMMIT")]));
        let committed = Condition::Ok { step: steps.len() as u32 - 1 };
        let condition = Some(Condition::Not { cond: committed.into() });
        steps.push(Step { condition, stmt: Stmt::new("ROLLBACK") });
        Self { steps }
    }

    /// Refuses a condition that looks at its own step or a later one, or that nests too deeply.
    pub fn validate(&self) -> Result<(), Error> {
        self.steps.iter().enumerate().try_for_each(|(index, step)| {
            step.condition
                .as_ref()
                .map_or(Ok(()), |condition| condition.validate(index, Condition::DEPTH_MAX))
        })
    }
}

impl Condition {
    pub const DEPTH_MAX: usize = 50;

    /// `succeeded` has an entry for each earlier step, `None` if it was skipped. The batch must have been validated.
    pub fn holds(&self, succeeded: &[Option<bool>], is_autocommit: bool) -> bool {
        match self {
            Self::Ok { step } => succeeded[*step as usize] == Some(true),
            Self::Error { step } => succeeded[*step as usize] == Some(false),
            Self::Not { cond } => !cond.holds(succeeded, is_autocommit),
            Self::And { conds } => conds.iter().all(|cond| cond.holds(succeeded, is_autocommit)),
            Self::Or { conds } => conds.iter().any(|cond| cond.holds(succeeded, is_autocommit)),
            Self::IsAutocommit => is_autocommit,
        }
    }

    fn validate(&self, index: usize, depth_left: usize) -> Result<(), Error> {
        let refuse =
            |why: String| Err(Error::new(code::PROTOCOL_ERROR, format!("step {index}'s condition {why}")));
        match self {
            _ if depth_left == 0 => refuse(format!("nests deeper than {} levels", Self::DEPTH_MAX)),
            Self::Ok { step } | Self::Error { step } if *step as usize >= index => {
                refuse(format!("refers to step {step}, which is not an earlier one"))
            }
            Self::Ok { .. } | Self::Error { .. } | Self::IsAutocommit => Ok(()),
            Self::Not { cond } => cond.validate(index, depth_left - 1),
            Self::And { conds } | Self::Or { conds } => {
                conds.iter().try_for_each(|cond| cond.validate(index, depth_left - 1))
            }
        }
    }
}

/// The `type` of a condition.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConditionKind {
    Ok,
    Error,
    Not,
    And,
    Or,
    IsAutocommit,
}

#[derive(Deserialize)]
struct FlatCondition {
    r#type: ConditionKind,
    step: Option<u32>,
    cond: Option<Box<Condition>>,
    conds: Option<Vec<Condition>>,
}

impl TryFrom<FlatCondition> for Condition {
    type Error = String;

    fn try_from(flat: FlatCondition) -> Result<Self, String> {
        Ok(match flat.r#type {
            ConditionKind::Ok => Self::Ok { step: required(flat.step, "step")? },
            ConditionKind::Error => Self::Error { step: required(flat.step, "step")? },
            ConditionKind::Not => Self::Not { cond: required(flat.cond, "cond")? },
            ConditionKind::And => Self::And { conds: required(flat.conds, "conds")? },
            ConditionKind::Or => Self::Or { conds: required(flat.conds, "conds")? },
            ConditionKind::IsAutocommit => Self::IsAutocommit,
        })
    }
}
